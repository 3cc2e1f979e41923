# The context is the directory that `make image-root` writes: the static binary and the public CAs. `make image` runs both steps.
FROM scratch
COPY . /
ENV PATH=/usr/local/bin
USER 65532:65532
ENTRYPOINT ["heptad"]
