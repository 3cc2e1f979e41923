package consortium

import (
	"cmp"
	"context"

	"github.com/rivenmoor/heptad/internal/testing/harness/child"
	"github.com/rivenmoor/heptad/internal/testing/harness/fault"
	"github.com/rivenmoor/heptad/internal/testing/harness/fleet"
	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// stopWithoutEffect ends a fault that another machine applies.
func stopWithoutEffect() (map[string]int, error) { return nil, nil }

func (m *machine) KillGateway(company int, _ workload.Fault) (child.Stop, error) {
	if !m.isLocal(fleet.GatewayRole, company) {
		return stopWithoutEffect, nil
	}
	gateway := m.Cluster.Companies[company].Gateways[0]
	return func() (map[string]int, error) {
		return map[string]int{fault.EffectCountDetail: 1}, gateway.Start()
	}, gateway.Kill()
}

func (m *machine) StartByzantineGateway(company int, definition workload.Fault) (child.Stop, error) {
	if !m.isLocal(fleet.GatewayRole, company) {
		return stopWithoutEffect, nil
	}
	_, err := m.SetGatewayMode(context.Background(), company, cmp.Or(definition.Mode, workload.ModeMixed))
	return func() (map[string]int, error) {
		outcome, err := m.SetGatewayMode(context.Background(), company, "")
		if outcome.Details != nil {
			outcome.Details[fault.EffectCountDetail] = outcome.EffectCount
		}
		return outcome.Details, err
	}, err
}
