"""The embedded cluster of `train` and `local`: its launcher, members and etcd."""
