#!/usr/bin/env bash
# Builds etcd and nats-server from their sources, into a folder.
set -eu
out=$(realpath "$1") module=$(mktemp -d)
trap 'rm -rf "$module"' EXIT
cd "$module"
go mod init servers
go get go.etcd.io/etcd/server/v3@v3.7.5 github.com/nats-io/nats-server/v2@v2.15.3
go build -o "$out/etcd" go.etcd.io/etcd/server/v3
go build -o "$out/nats-server" github.com/nats-io/nats-server/v2
