{{- if and .Values.found .Release.IsInstall }}
# A rollback to this revision makes the Job again. These hooks tell it why it runs.
{{- range list "rollback" "install" }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $.Release.Name }}-found
  annotations:
    helm.sh/hook: pre-{{ . }}
    helm.sh/hook-delete-policy: before-hook-creation
data:
  OCCASION: {{ . }}
---
{{- end }}
# Not a hook: under --wait, Helm would run that only after the nodes are ready, which needs this.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-found
spec:
  backoffLimit: 30
  template:
    spec:
      {{- include "troupe.pod" . | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: found
          {{- include "troupe.container" . | nindent 10 }}
          envFrom:
            - configMapRef: {name: {{ .Release.Name }}-found}
          command:
            - sh
            - -c
            - '[ "$OCCASION" != install ] || exec troupe found "$@"'
            - found
            - {{ quote .Values.replicas }}
            - --url=http://{{ .Release.Name }}-0.{{ include "troupe.domain" . }}:7500
            - --token=/etc/troupe/secrets/admin.token
          volumeMounts:
            - {name: secrets, mountPath: /etc/troupe/secrets, readOnly: true}
      volumes:
        - name: secrets
          secret:
            secretName: {{ include "troupe.secret" . }}
            items: [{key: admin.token, path: admin.token}]
{{- end }}
