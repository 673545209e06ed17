"""The metadata stores, and the layout of the controller's values in them."""
