{{- $name := .Release.Name }}
{{- $domain := include "troupe.domain" . }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
data:
  troupe.properties: |
    cluster = {{ printf "%s.%s" $name .Release.Namespace | trunc 63 }}
    seeds = {{ $name }}-0.{{ $domain }}:7400, {{ $name }}-1.{{ $domain }}:7400, {{ $name }}-2.{{ $domain }}:7400
    bind = 0.0.0.0:7400
    data = /var/lib/troupe/data
    tls.authority = /etc/troupe/secrets/ca.crt
    tls.certificate = /etc/troupe/secrets/tls.crt
    tls.key = /etc/troupe/secrets/tls.key
    admin.address = 0.0.0.0:7500
    admin.token = /etc/troupe/secrets/admin.token
    metrics.token = /etc/troupe/secrets/metrics.token
    {{- range $key, $value := .Values.settings }}
    {{ $key }} = {{ kindIs "string" $value | ternary $value (toJson $value) }}
    {{- end }}
  java.security: |
    networkaddress.cache.ttl=1
    networkaddress.cache.negative.ttl=1
  before-stop.sh: |
    # A pod that a scale-down removes hands over its data and leaves. Any other keeps its place,
    # also at a scale to zero, or if Kubernetes does not answer.
    api=/etc/troupe/kubernetes
    replicas=$(curl --silent --show-error --fail --max-time 10 --retry 2 --cacert $api/ca.crt --oauth2-bearer "$(cat $api/token)" \
      "${KUBERNETES_URL:?}/apis/apps/v1/namespaces/{{ .Release.Namespace }}/statefulsets/{{ $name }}/scale" |
      tr -d ' \n' | sed -n 's/.*"spec":{"replicas":\([0-9]*\).*/\1/p; s/.*"spec":{}.*/0/p')
    if [ "${replicas:-0}" -ge 3 ] && [ "${TROUPE_NODE_NAME##*-}" -ge "$replicas" ]; then
      exec troupe drain "$TROUPE_NODE_NAME"
    fi
    # Kubernetes has only waited until the last pod was ready, which comes before it has its data.
    if [ "$replicas" != 0 ]; then
      troupe status --wait {{ int .Values.waitForStatusSeconds }} || true
    fi
