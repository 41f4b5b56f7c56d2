"""Runs one cluster, its clients and its faults. See ../README.md."""
