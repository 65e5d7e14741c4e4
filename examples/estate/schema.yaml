# The columns of vms.csv and hosts.csv whose headers Roundpack does not know.
vms:
  VM: name
  Host: current_host
  Powerstate: {field: state, values: {poweredOn: running, poweredOff: stopped}}
  vCPUs: cpu
  Service: ignore
hosts:
  Host: name
  Cores: cpu
  Rack: failure_domain
  Watts: cost
