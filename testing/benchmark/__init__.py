"""The benchmark: named runs of the lab, each reported in one line. docs/internals/lab.md is its manual."""
