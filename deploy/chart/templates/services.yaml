apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  selector: {{- include "troupe.selector" . | nindent 4 }}
  ports:
    - {name: clients, port: {{ .Values.port }}, targetPort: clients}
    {{- with .Values.apiPort }}
    - {name: api, port: {{ . }}, targetPort: api}
    {{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  clusterIP: None
  # A node becomes ready only once it has found the others.
  publishNotReadyAddresses: true
  selector: {{- include "troupe.selector" . | nindent 4 }}
  ports:
    - {name: nodes, port: 7400}
    - {name: admin, port: 7500}
