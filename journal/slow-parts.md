# One rule for the slow parts of a node
