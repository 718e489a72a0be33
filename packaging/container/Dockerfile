# In the root of the repository: docker build --file packaging/container/Dockerfile --tag mojave:0.2.0 .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN scripts/install-build-tools && packaging/build-deb.sh /package

FROM debian:bookworm-slim
# The package names the libraries that the executable needs. Debian's archive keeps only the newest version of each.
# hadolint ignore=DL3008
RUN --mount=from=build,source=/package,target=/package \
    useradd --uid 10001 --user-group --no-create-home --home-dir /var/lib/mojave mojave \
    && apt-get update \
    && apt-get install --yes --no-install-recommends /package/mojave_*.deb tini \
    && rm -rf /var/lib/apt/lists/*
COPY packaging/container/mojave-copy-host-files /usr/bin/
USER 10001:10001
WORKDIR /var/lib/mojave
# The kernel ignores a SIGTERM for process 1 unless that has a handler, and the planner has none.
ENTRYPOINT ["tini", "--", "mojave"]
CMD ["--help"]
