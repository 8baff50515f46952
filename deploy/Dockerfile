# Build it in an unpacked release: docker build -t troupe:VERSION .
FROM eclipse-temurin:25-jre

# The chart asks Kubernetes with curl whether a pod that stops is to leave for good.
RUN apt-get update && apt-get install -y --no-install-recommends curl && rm -rf /var/lib/apt/lists/* \
  && useradd --uid 10001 --create-home --home-dir /var/lib/troupe troupe
COPY lib /opt/troupe/lib
COPY bin /opt/troupe/bin
ENV PATH=/opt/troupe/bin:$PATH
# The release's own cache fits only the Java that built it.
RUN tidewire train

USER 10001
WORKDIR /var/lib/troupe
EXPOSE 7400 7500 8080
CMD ["tidewire", "--help"]
