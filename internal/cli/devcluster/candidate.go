package devcluster

import (
	"path/filepath"
	"time"

	"github.com/rivenmoor/heptad/internal/config"
)

// AddCompany creates the directory of the next company, on free ports, and appends it to Companies.
// It can run once q companies have approved its description and it has run `heptad company enter`.
func (c *Cluster) AddCompany() (*Company, error) {
	company, basePort, err := c.appendCompany(0)
	if err != nil {
		return nil, err
	}
	if err := company.createDirectory(c.Genesis.Message.Parameters, time.Now()); err != nil {
		return nil, err
	}
	c.settings.AddedBasePorts = append(c.settings.AddedBasePorts, basePort)
	return company, config.Save(filepath.Join(c.Directory, manifestFile), c.settings)
}

// appendCompany reserves the ports at basePort, or any if that is 0.
func (c *Cluster) appendCompany(basePort int) (company *Company, reservedPort int, err error) {
	reservation, err := reservePorts(basePort, 1)
	if err != nil {
		return nil, 0, err
	}
	c.ports.listeners = append(c.ports.listeners, reservation.listeners...)
	index := len(c.Companies)
	company = newCompany(c.Directory, []string{loopbackHost}, reservation.basePort-index*PortsPerCompany, index, c.settings, c.options)
	c.Companies = append(c.Companies, company)
	return company, reservation.basePort, nil
}
