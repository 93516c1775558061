# The image has not been built in the project's tests, which have no container engine.
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /lineal ./cmd/lineal && mkdir /volume /scratch && mkdir -m 1777 /scratch/tmp

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /lineal /usr/local/bin/lineal
COPY --from=build --chown=65532:65532 /volume /var/lib/lineal
# lineal push copies a large pipe to /tmp.
COPY --from=build /scratch/ /
USER 65532:65532
# A node refuses this address until it has a way to verify tokens.
ENV LINEAL_DATA_DIR=/var/lib/lineal/data LINEAL_LISTEN=:7400
VOLUME /var/lib/lineal
EXPOSE 7400 7450
ENTRYPOINT ["/usr/local/bin/lineal"]
CMD ["serve"]
