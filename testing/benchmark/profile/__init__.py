"""What a run of the benchmark costs, by the role that each node has at each moment."""
