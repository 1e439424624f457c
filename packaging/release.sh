#!/usr/bin/env bash
# Builds a release archive for each platform, a container image for those of Linux, and their checksums.
# usage: packaging/release.sh [FOLDER [OS/ARCH...]]
set -euo pipefail

mkdir -p "${1:-dist}"
out=$(cd "${1:-dist}" && pwd)
platforms=("${@:2}")
[ ${#platforms[@]} -gt 0 ] || platforms=(linux/amd64 linux/arm64 darwin/amd64 darwin/arm64)
cd "$(dirname "$0")/.."
version=$(git describe --tags --match 'v*' --always --dirty)
commit=$(git describe --exclude '*' --always --abbrev=40 --dirty)
stamp="-X tagalong/internal/version.release=$version -X tagalong/internal/version.commit=$commit"
programs=()
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT

for platform in "${platforms[@]}"; do
	name=tagalong-$version-${platform/\//-}
	mkdir "$stage/$name"
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -trimpath -ldflags="-s $stamp" -o "$stage/$name/tagalong" ./cmd/tagalong
	[ "${platform%/*}" != linux ] || programs+=("$stage/$name/tagalong")
	git archive HEAD | tar -C "$stage/$name" -xf - # the examples build with the SDK and the clients, and the docs link to the rest
	cp packaging/tagalong.service packaging/node.env "$stage/$name"
	tar -C "$stage" -czf "$out/$name.tar.gz" "$name"
	echo "$out/$name.tar.gz"
done
if [ ${#programs[@]} -gt 0 ]; then
	go -C packaging/image run . -version "$version" -commit "$commit" -o "$out/tagalong-$version-image.tar" "${programs[@]}"
	echo "$out/tagalong-$version-image.tar"
fi
cd "$out"
sha256sum "tagalong-$version"-*.tar* >SHA256SUMS
