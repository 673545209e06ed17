"""Quarantines of nodes, and the verdicts on wrong or suspect steps that follow from them."""
