"""Tests the package and the example against a local cluster."""
