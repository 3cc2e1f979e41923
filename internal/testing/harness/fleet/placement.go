package fleet

import (
	"fmt"
	"math"

	"github.com/rivenmoor/heptad/internal/testing/harness/workload"
)

// Role is the kind of a process.
type Role string

// The values of Role. Every role but GeneratorRole counts toward its company's cores.
const (
	ReplicaRole   Role = "replica"
	IssuerRole    Role = "issuer"
	GatewayRole   Role = "gateway"
	GeneratorRole Role = "generator"
)

// Zone is one of a company's parts of the network.
type Zone int

// The values of Zone. The first two are in the company's home site.
const (
	ReplicaZone Zone = iota
	HomeZone
	SecondZone
	ZoneCount
)

// serverZones lists the zones between which a company's issuers and gateways alternate.
var serverZones = [...]Zone{ReplicaZone, SecondZone}

// Location is one zone of one company.
type Location struct {
	Company int
	Zone    Zone
}

// FindSite returns the index of the location's site.
func (l Location) FindSite(definition *workload.Workload) int {
	if l.Zone == SecondZone {
		return definition.FindSecondSite(l.Company)
	}
	return definition.FindHomeSite(l.Company)
}

// Placement is one process of a run.
type Placement struct {
	// Name has the form SITE/COMPANY/ROLE-INDEX.
	Name string
	Location
	Role Role
	// Index counts a company's servers of one role. For a generator it is the index of the share.
	Index int
}

// ListPlacements returns all processes of a run, in the order in which they start.
func ListPlacements(definition *workload.Workload) (placements []Placement) {
	addPlacement := func(role Role, index int, location Location) {
		site := definition.GetSiteName(location.FindSite(definition))
		name := fmt.Sprintf("%s/%s/%s-%d", site, FormatCompanyName(location.Company), role, index)
		placements = append(placements, Placement{name, location, role, index})
	}
	for company := range definition.ReplicaCount {
		for index := range max(1, definition.IssuerCount) {
			addPlacement(IssuerRole, index, Location{company, serverZones[index%len(serverZones)]})
		}
	}
	for company := range definition.ReplicaCount {
		addPlacement(ReplicaRole, 0, Location{company, ReplicaZone})
	}
	for company := range definition.ReplicaCount {
		for index := range definition.GatewayCount {
			addPlacement(GatewayRole, index, Location{company, serverZones[index%len(serverZones)]})
		}
	}
	for index, share := range ListShares(definition) {
		addPlacement(GeneratorRole, index, Location{share.Company, HomeZone})
		if HasStandbys(definition) {
			addPlacement(GeneratorRole, index, Location{share.Company, SecondZone})
		}
	}
	return placements
}

// gatewaysPerFleet gateways share the fleet's load if the companies have enough. The links of more would carry
// emptier packets.
const gatewaysPerFleet = 10

// selectGateway returns the index of a client's preferred gateway: in turn, each of those in its site that the
// company's share of the fleet needs, if the site has any.
func selectGateway(clientIndex int, companyShare float64, gatewayCount int, isInSecondSite bool) int {
	firstIndex := 0
	if isInSecondSite && gatewayCount > 1 {
		firstIndex = 1
	}
	localCount := max(1, (gatewayCount-firstIndex+1)/len(serverZones))
	usedCount := min(localCount, max(1, int(math.Round(companyShare*gatewaysPerFleet))))
	return firstIndex + clientIndex%usedCount*len(serverZones)
}
