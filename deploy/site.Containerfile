# From the repository's root:
#   docker build --file deploy/site.Containerfile --build-arg PACKAGES="transformers" --tag blockfed-site .
# The full image has the C compiler for the encodings' kernels.
FROM python:3.11-trixie AS build
COPY pyproject.toml README.md /source/
COPY src /source/src
RUN pip wheel --no-deps --wheel-dir /wheels /source

FROM python:3.11-slim-trixie

# tini collects the exit statuses of the processes that a job leaves behind.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends tini \
    && rm -rf /var/lib/apt/lists/*

# The study's requirements, separated by spaces. `blockfed site run` installs nothing.
ARG PACKAGES=""
COPY --from=build /wheels /wheels
RUN pip install --no-cache-dir "$(echo /wheels/*.whl)[torch]" $PACKAGES \
    && rm -rf /wheels \
    && useradd --uid 10001 --create-home blockfed

USER 10001
WORKDIR /home/blockfed
ENTRYPOINT ["tini", "--", "blockfed"]
CMD ["site", "run", "/site"]
