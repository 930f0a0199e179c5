"""Migrates and queries a shop with SQLAlchemy and Alembic. Arguments: PORT DATABASE READ_ONLY_USER."""
import os
import sys

import sqlalchemy as sa
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy import orm

Base = orm.declarative_base()


class Buyer(Base):
    __tablename__ = "buyers"
    id = sa.Column(sa.Integer, primary_key=True)
    email = sa.Column(sa.String(80), unique=True)
    orders = orm.relationship("Order", passive_deletes="all")


class Order(Base):
    __tablename__ = "orders"
    __table_args__ = (sa.CheckConstraint("total > 0", "positive"), sa.Index("by_note", "note", mysql_length=8))
    id = sa.Column(sa.Integer, primary_key=True)
    buyer_id = sa.Column(sa.ForeignKey("buyers.id", ondelete="CASCADE"))
    total = sa.Column(sa.Numeric(8, 2))
    note = sa.Column(sa.Text)
    details = sa.Column(sa.JSON)


engine = sa.create_engine(
    sa.URL.create("mysql", "root", os.environ["MYSQL_PWD"], "127.0.0.1", int(sys.argv[1]), sys.argv[2]))
Base.metadata.create_all(engine)
with orm.Session(engine) as session, session.begin():
    session.add(Buyer(email="ann", orders=[Order(total=n, details={"size": n}) for n in (1, 2, 3)]))
with engine.begin() as connection:
    context = MigrationContext.configure(connection)
    operations = Operations(context)
    operations.add_column("orders", sa.Column("state", sa.Enum("new", "paid"), server_default="new"))
    operations.alter_column("orders", "total", type_=sa.Numeric(12, 4), nullable=False)
    operations.drop_index("by_note", "orders")
    assert len(compare_metadata(context, Base.metadata)) == 3
    operations.create_index("by_note", "orders", ["note"], mysql_length=8)
    operations.alter_column("orders", "total", type_=sa.Numeric(8, 2), nullable=True)
    operations.drop_column("orders", "state")
    assert compare_metadata(context, Base.metadata) == []
with orm.Session(sa.create_engine(engine.url.set(username=sys.argv[3]))) as session:
    assert len(session.scalars(sa.select(Buyer)).one().orders) == 3
    assert session.execute(sa.text("SHOW STATUS LIKE 'Primary_statements'")).one().Value == "0"
with orm.Session(engine) as session:
    buyer = session.scalars(sa.select(Buyer).options(orm.joinedload(Buyer.orders)).with_for_update()).unique().one()
    buyer.orders[0].total = 50
    session.flush()
    session.rollback()
    assert session.scalar(sa.select(sa.func.sum(Order.total)).where(Order.details["size"].as_integer() < 3)) == 3
    session.delete(buyer)
    session.commit()
    assert session.query(Order).count() == 0
Base.metadata.drop_all(engine)
