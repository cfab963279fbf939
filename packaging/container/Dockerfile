# From the repository's root: docker build --file packaging/container/Dockerfile --tag hotshard:0.6.0 .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
COPY tools tools
RUN cargo build --release --locked --package hotshard && strip --strip-debug target/release/hotshard

FROM debian:bookworm-slim
# The Helm chart's `roll` needs these.
RUN apt-get update && apt-get install --yes --no-install-recommends curl jq && rm -r /var/lib/apt/lists
COPY --from=build /source/target/release/hotshard /usr/local/bin/
USER 65532:65532
ENTRYPOINT ["hotshard"]
