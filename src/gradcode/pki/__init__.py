"""The certificate authority and the credentials of nodes."""
