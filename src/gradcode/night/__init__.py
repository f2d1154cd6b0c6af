"""One night of a deployment: append new rows, train, publish the model and forecast."""
