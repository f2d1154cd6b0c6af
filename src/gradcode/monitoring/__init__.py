"""Structured logs, the status page, the HTML report and Prometheus metrics."""
