package agent

// These serve proxy_test.go, which needs package agenttest.
var (
	BuildTLSConfig = buildTLSConfig
	SendPings      = sendPings
	CheckLoopback  = (&Agent{checksHost: true}).checkOrigin
)
