{{/* The fields that both containers of a pod have. Takes root, pod and startsAsRoot. */}}
{{- define "heptad.containerFields" -}}
image: {{ printf "%s:%v" .root.Values.image.repository .root.Values.image.tag | toJson }}
imagePullPolicy: {{ .root.Values.image.pullPolicy }}
command: [heptad]
resources: {{ toJson .pod.resources }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  {{- if .startsAsRoot }}
  runAsNonRoot: false
  runAsUser: 0
  capabilities: {drop: [ALL], add: [SETGID, SETUID]}
  {{- else }}
  capabilities: {drop: [ALL]}
  {{- end }}
{{- end -}}

{{/* Takes a component, whose files the template heptad.NAME.files renders. */}}
{{- define "heptad.configMap" -}}
apiVersion: v1
kind: ConfigMap
{{ include "heptad.metadata" . }}
data: {{- include (printf "heptad.%s.files" .name) .root | nindent 2 }}
{{- end -}}

{{/* Takes a component, and renders a workload's selector and template. */}}
{{- define "heptad.podTemplate" -}}
{{- $pod := deepCopy .root.Values.podDefaults -}}
{{- range $name, $value := .values }}{{ $_ := set $pod $name $value }}{{ end -}}
{{- $selector := include "heptad.selector" . -}}
{{- $checksum := include (printf "heptad.%s.files" .name) .root | sha256sum -}}
selector:
  matchLabels: {{ $selector }}
template:
  metadata:
    labels: {{ merge (fromJson $selector) $pod.labels | toJson }}
    annotations: {{ merge (dict "checksum/config" $checksum "kubectl.kubernetes.io/default-container" .name) $pod.annotations | toJson }}
  spec:
    serviceAccountName: {{ include "heptad.name" . }}
    automountServiceAccountToken: {{ .usesAPIServer | default false }}
    enableServiceLinks: false
    imagePullSecrets: {{ toJson .root.Values.image.pullSecrets }}
    priorityClassName: {{ toJson $pod.priorityClassName }}
    nodeSelector: {{ toJson $pod.nodeSelector }}
    tolerations: {{ toJson $pod.tolerations }}
    {{- if or $pod.affinity (ne .name "issuer") }}
    affinity: {{ toJson $pod.affinity }}
    {{- else }}
    {{- /* A takeover of the replica's node must not yield the CA. */}}
    affinity:
      podAntiAffinity:
        preferredDuringSchedulingIgnoredDuringExecution:
          - weight: 100
            podAffinityTerm:
              topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ include "heptad.selector" (dict "root" .root "name" "replica") }}
    {{- end }}
    {{- if .values.count }}
    topologySpreadConstraints:
      {{- range list "kubernetes.io/hostname" "topology.kubernetes.io/zone" }}
      - topologyKey: {{ . }}
        maxSkew: 1
        whenUnsatisfiable: ScheduleAnyway
        labelSelector:
          matchLabels: {{ $selector }}
      {{- end }}
    {{- end }}
    securityContext:
      runAsNonRoot: true
      runAsUser: 65532
      runAsGroup: 65532
      fsGroup: 65532
      fsGroupChangePolicy: OnRootMismatch
      seccompProfile: {type: RuntimeDefault}
    initContainers:
      - name: install-trust
        {{- include "heptad.containerFields" (dict "root" .root "pod" $pod) | nindent 8 }}
        args: [volume, install-trust, /etc/heptad/cluster/trust.toml, --output, /var/lib/heptad/trust.toml]
        volumeMounts:
          - {name: cluster, mountPath: /etc/heptad/cluster, readOnly: true}
          - {name: data, mountPath: /var/lib/heptad}
    containers:
      - name: {{ .name }}
        {{- include "heptad.containerFields" (dict "root" .root "pod" $pod "startsAsRoot" .startsAsRoot) | nindent 8 }}
        env: {{ toJson $pod.env }}
        ports:
          {{- range $name, $number := .ports }}
          - {name: {{ $name }}, containerPort: {{ $number }}}
          {{- end }}
          - {name: metrics, containerPort: 7403}
        {{- if .values.maintenance }}
        args: [volume, wait]
        {{- else }}
        args: {{ concat (list .name "--config" (printf "/etc/heptad/config/%s.toml" .name) "--log-level" $pod.logLevel) (.arguments | default list) | toJson }}
        {{- /* The endpoints answer within 5 s. Readiness needs a quorum, so it must never cause a restart. */}}
        livenessProbe:
          httpGet: {path: /livez, port: metrics}
          timeoutSeconds: 6
          failureThreshold: 6
        readinessProbe:
          httpGet: {path: /readyz, port: metrics}
          timeoutSeconds: 6
          periodSeconds: 5
        {{- if .ports }}
        {{- /* Nodes need some seconds to stop sending new connections to a terminating pod. */}}
        lifecycle:
          preStop:
            sleep: {seconds: 5}
        {{- end }}
        {{- end }}
        volumeMounts:
          - {name: config, mountPath: /etc/heptad/config, readOnly: true}
          - {name: cluster, mountPath: /etc/heptad/cluster, readOnly: true}
          - {name: data, mountPath: /var/lib/heptad}
          {{- if .values.keySecret }}
          - {name: keys, mountPath: /etc/heptad/keys, readOnly: true}
          {{- end }}
          {{- range concat (.volumeMounts | default list) $pod.extraVolumeMounts }}
          - {{ toJson . }}
          {{- end }}
    volumes:
      - name: config
        configMap: {name: {{ include "heptad.name" . }}}
      - name: cluster
        configMap: {name: {{ toJson .root.Values.clusterConfigMap }}}
      {{- if not .values.storage }}
      - name: data
        emptyDir: {}
      {{- end }}
      {{- with .values.keySecret }}
      - name: keys
        secret: {secretName: {{ toJson . }}, defaultMode: 288} # 0440
      {{- end }}
      {{- range concat (.volumes | default list) $pod.extraVolumes }}
      - {{ toJson . }}
      {{- end }}
{{- end -}}
