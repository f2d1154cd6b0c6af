# From the repository root: docker build --file deploy/Dockerfile --tag gradcode .
# For PyTorch jobs, add --build-arg EXTRAS=s3,torch. All nodes must run the same image.
FROM gcr.io/etcd-development/etcd:v3.5.16 AS etcd

FROM python:3.11-bookworm AS build
ARG EXTRAS=s3
WORKDIR /source
COPY pyproject.toml setup.py README.md ./
COPY src src
RUN python -m venv /opt/gradcode && /opt/gradcode/bin/pip install --no-cache-dir ".[${EXTRAS}]"

FROM python:3.11-slim-bookworm
COPY --from=etcd /usr/local/bin/etcd /usr/local/bin/etcd
COPY --from=build /opt/gradcode /opt/gradcode
# The kernel drops SIGTERM for a PID 1 without a handler, so tini is that process.
# hadolint ignore=DL3008
RUN apt-get update && apt-get install --yes --no-install-recommends tini \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 7400 --create-home --home-dir /var/lib/gradcode gradcode
ENV PATH=/opt/gradcode/bin:$PATH
USER 7400
WORKDIR /var/lib/gradcode
ENTRYPOINT ["tini", "--", "gradcode"]
