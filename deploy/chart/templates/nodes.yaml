{{- if has (int .Values.replicas) (list 1 2) }}
{{- fail "'replicas' must be at least 3, or 0 to stop the cluster" }}
{{- end }}
{{- if lt (int .Values.zones) 1 }}
{{- fail "'zones' must be at least 1" }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
spec:
  replicas: {{ .Values.replicas }}
  serviceName: {{ .Release.Name }}-nodes
  # The first node is not ready without the others.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "troupe.selector" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "troupe.selector" . | nindent 8 }}
      annotations:
        checksum/config: {{ include (print .Template.BasePath "/config.yaml") . | sha256sum }}
        {{- with .Values.podAnnotations }}{{ toYaml . | nindent 8 }}{{ end }}
    spec:
      {{- include "troupe.pod" . | nindent 6 }}
      serviceAccountName: {{ .Release.Name }}
      # Ten minutes to leave, or the wait for status, and two to stop.
      terminationGracePeriodSeconds: {{ add 150 (max 600 (int .Values.waitForStatusSeconds)) }}
      topologySpreadConstraints:
        {{- if gt (int .Values.zones) 1 }}
        # A zone that is down counts as empty, and each other must still have room for its share.
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: {{ max 1 (div (add .Values.replicas .Values.zones -1) .Values.zones) }}
          minDomains: {{ .Values.zones }}
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "troupe.selector" . | nindent 14 }}
        {{- end }}
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "troupe.selector" . | nindent 14 }}
      {{- if not .Values.shareMachines }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "troupe.selector" . | nindent 18 }}
      {{- end }}
      {{- if gt (int .Values.zones) 1 }}
      # Nodes that do not know their zones would place the copies of a write anywhere.
      initContainers:
        - name: zone
          {{- include "troupe.container" . | nindent 10 }}
          command:
            - sh
            - -c
            - '[ -n "$ZONE" ] || { echo "This pod lacks the label topology.kubernetes.io/zone, which Kubernetes sets from 1.35. Have it set, or accept that one zone may hold all copies with zones=1"; exit 1; }'
          env:
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          resources: {{ toJson .Values.resources }}
          terminationMessagePolicy: FallbackToLogsOnError
      {{- end }}
      containers:
        - name: node
          {{- include "troupe.container" . | nindent 10 }}
          command: {{ toJson .Values.command }}
          env:
            - {name: TROUPE_CONFIG, value: /etc/troupe/config/troupe.properties}
            - name: TROUPE_NODE_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: TROUPE_NODE_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: TROUPE_NODE_ADDRESS
              value: $(TROUPE_NODE_NAME).{{ include "troupe.domain" . }}:7400
            - {name: KUBERNETES_URL, value: "https://kubernetes.default.svc"}
            - name: JDK_JAVA_OPTIONS
              value: {{ print "--enable-native-access=ALL-UNNAMED -Djava.security.properties=/etc/troupe/config/java.security " .Values.javaOptions | quote }}
            {{- with .Values.env }}{{ toYaml . | nindent 12 }}{{ end }}
          ports:
            - {name: clients, containerPort: {{ .Values.port }}}
            {{- with .Values.apiPort }}
            - {name: api, containerPort: {{ . }}}
            {{- end }}
            - {name: nodes, containerPort: 7400}
            - {name: admin, containerPort: 7500}
          # A node may convert its data folder before it answers. One that is not live does not wait for status.
          startupProbe: {httpGet: {path: /live, port: admin}, periodSeconds: 2, timeoutSeconds: 5, failureThreshold: 900, terminationGracePeriodSeconds: 30}
          livenessProbe: {httpGet: {path: /live, port: admin}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6, terminationGracePeriodSeconds: 30}
          readinessProbe: {httpGet: {path: {{ quote .Values.readyPath }}, port: clients}, periodSeconds: 2, timeoutSeconds: 5}
          lifecycle:
            preStop: {exec: {command: [sh, /etc/troupe/config/before-stop.sh]}}
          resources: {{ toJson .Values.resources }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/troupe}
            - {name: config, mountPath: /etc/troupe/config, readOnly: true}
            - {name: secrets, mountPath: /etc/troupe/secrets, readOnly: true}
            - {name: kubernetes, mountPath: /etc/troupe/kubernetes, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - {name: config, configMap: {name: {{ .Release.Name }}}}
        - {name: secrets, secret: {secretName: {{ include "troupe.secret" . }}, defaultMode: 288}} # 0440
        - {name: temporary, emptyDir: {}}
        - name: kubernetes
          projected:
            sources:
              - serviceAccountToken: {path: token}
              - configMap: {name: kube-root-ca.crt}
  # They outlive a scale-down, since a node that could not hand over may have the last copy of a write.
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ .Values.storage.size }}}}
        {{- with .Values.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "troupe.selector" . | nindent 6 }}
