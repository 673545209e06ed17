"""Operator graphs: dimensions, regions, operators and their passes."""
